//! Telling the controller that we know of a topic's deletion, so that it can give the name out again.
//!
//! This thread says it, and not the control thread, since it is the one that confirms leaders and coordinates groups.

use shoal_metadata::{DeletionReport, Request};

use crate::Replicas;
use crate::context::Asked;
use crate::notice::Output;

#[derive(Default)]
pub struct DeletionReporter {
    /// An image with held names has come since the last review.
    has_news: bool,
    owed: Option<DeletionReport>,
    asked: Asked,
}

impl DeletionReporter {
    pub fn needs_review(&self) -> bool {
        self.has_news || self.owed.is_some()
    }
}

impl Replicas {
    /// To be called once an image has been acted on.
    pub(crate) fn note_deletions(&mut self) {
        let reporter = &mut self.deletion_reporter;
        reporter.has_news = reporter.owed.is_some() || self.cx.image.deleted_names().holds().next().is_some();
    }

    pub(crate) fn report_deletions(&mut self, outputs: &mut Vec<Output>) {
        let (reporter, cx) = (&mut self.deletion_reporter, &self.cx);
        if std::mem::take(&mut reporter.has_news) {
            let owed = DeletionReport::owed_by(cx.me.id, &cx.image);
            if owed != reporter.owed {
                (reporter.owed, reporter.asked) = (owed, Asked::default());
            }
        }
        if let Some(owed) = &reporter.owed
            && reporter.asked.again(cx)
        {
            outputs.push(Output::Ask(Request::ReportDeletions(owed.clone())));
        }
    }
}
