# one-visitor-shuts-the-others-out

**Status:** open, no time. **Kind:** D.

**What is left:** One user of the dashboard can get the others refused, scrapers too.

**Met:** under attack.

**Test:** `one-visitor-shuts-the-others-out`.

**Found by:** an independent check of 0.3.0.

- `one-visitor-shuts-the-others-out`: A user who may describe the cluster asks for eight pages, and spells `Basic` in another case each time. Then admin asks for the named metrics. On 0.3.0 it says: "admin got HTTP/1.0 429 Too Many Requests"

**Cause, and a fix to try:** `Site::survey` goes by the raw header. Go by the user.

No fix has been tried.
