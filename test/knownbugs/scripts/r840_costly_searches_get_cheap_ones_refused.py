"""A lasting overload of exact searches gets cheap searches refused.

--control sends a hundredth of the exact searches."""

# The cheap searches must fit the processors, and the costly ones must not.
# Needs idle cores.

from query_overload import report_overload

report_overload({"exact": True, "k": 500})
