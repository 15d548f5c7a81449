# A deleted polygon's id and bounds stayed in its tree

A model found it by reading, testing the clients and connectors (`clients`).

**How it showed.** A test found the id in a page.

**Cause.** Nodes were cleared only for the module `rtree`, and `geopoly` uses the same ones.

**Fix.** Its nodes are cleared too.

**Cost.** None.

**Test.** `TestADeletedPolygonLeavesNoTrace`.
