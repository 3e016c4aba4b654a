# An unusable coastline file showed all land as sea

**Found by** the independent client test.

**Symptom.** With GeoJSON in UTM, or TopoJSON, the console drew no land and said nothing.

**Cause.** Any JSON replaced the built-in land. Unknown types were skipped, and metres taken for degrees.

**Fix.** The console checks the file, keeps the built-in land, and names the cause. The node does not parse the file,
which can be large.

**Test.** "a coastline file in metres or in TopoJSON is refused with its cause".
