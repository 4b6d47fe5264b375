# After a range is replaced, one Python call applies its later rows and rejects its earlier rows of the same keys

This bug is [fixed](../fixed/python/python-write-is-reordered-after-range-replacement.md).
