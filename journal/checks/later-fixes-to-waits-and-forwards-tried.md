# The later fixes to waits and forwards, tried
