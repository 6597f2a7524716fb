# The fixes to storage and the merge, tried
