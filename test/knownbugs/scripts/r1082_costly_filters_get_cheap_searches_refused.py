"""An overload of searches that are costly only by their filter gets cheap searches refused.

--control sends a hundredth of the filtered searches."""

# The cheap searches must fit the processors, and the costly ones must not.
# Needs idle cores.

from query_overload import report_overload

# Each condition matches about half of the records, and no record meets all of an alternative.
ALTERNATIVES = [{"price": {"lt": 30_000 - i}, "seller": {"gte": f"s{30_000 + i}"}} for i in range(16)]

report_overload({"filter": {"$or": ALTERNATIVES}})
