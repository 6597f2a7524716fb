# The ring, read by somebody else
