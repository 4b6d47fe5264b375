"""Makes the built package importable."""

import sys

from cluster_control import BUILD_DIRECTORY

sys.path.insert(0, str(BUILD_DIRECTORY / "python"))
