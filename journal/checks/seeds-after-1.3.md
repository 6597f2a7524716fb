# Seeds after 1.3

## The excuses that stay
