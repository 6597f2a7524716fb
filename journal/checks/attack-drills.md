# Spares, jumps and clocks
