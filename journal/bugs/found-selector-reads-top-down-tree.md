# A selector reads a whole tree whose edges point down

**Found by** independent testing of the fixes to selectors (a model). [A later entry](found-selector-read-a-whole-tree.md) has the fix.

`ANY SHORTEST (a:U {id: i})<-[:HAS|SUB]-+(m:T)<-[:SUB]-+(r:T {id: 1})`, for 50 of 30,000 items under 200 categories, needs over 768 MiB. It took
0.5 s at a6e6d399, and 13 s at 271d43c0. Bounding the links does not help.

By reading, [the search of a whole pattern](d15-path-searches-end.md) starts at the arrows' tail when both ends are named. That cured a tree whose
edges point up, and moved the fault to its mirror image. The direction of an edge says nothing of which end is cheap. Searching from both ends, or
choosing by degrees, had not been tried then.

**Test.** `UnboundedSelectorTest.aTreeWhoseEdgesPointDownIsClimbedFromItsLeaves`.
