# The off-site copy

## Measurements
