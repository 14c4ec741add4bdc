# folder-object-stops-all-emptying

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.3.0.

In `folder-object-stops-all-emptying` a deleted topic's folder in S3 has a key that ends with a slash. The controller listed and deleted 600 times a second without end, and other deleted topics kept their objects.

**Cause.** The client drops the slash, so the deletion named another key. Each page began at the folder's start, and the first topic always had the turn.

**Fix.** Emptying goes on behind the last key of each page, and a topic whose job fails gives the turn to the next. The empty object itself stays.
