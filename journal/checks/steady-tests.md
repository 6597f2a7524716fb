# Steady tests
