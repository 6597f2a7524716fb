# A million seeds

The runs are under way.
