# dashboard-keeps-old-authority

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of the operator's tools, at `d6bdc8e`.

**How it showed.** After the authority had been replaced without a restart, the dashboard showed no traffic and no groups, and went on believing the old one. Its port also showed a renewed certificate only
after up to 10 s, where 2 s are promised.

**The cause.** The HTTP side read its authorities once, at the start, and its certificate every 10 s.

**The fix.** It reads either again if it is needed and was last read over a second ago, and a page that is asked for under new authorities gets new connections. `tls::the_dashboard_follows_a_new_authority`
was seen to fail without that. The cases `dashboard-keeps-old-authority` and `http-certificate-is-late` failed before it, and hold with it.

**The cost.** Up to three small files are read each second while the port is in use. What was being gathered under the old authorities is shown to nobody, but goes on for 90 s. The system's own authorities are still read only once.
