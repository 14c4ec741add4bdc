//! Telling the controller that we know of a topic's deletion, so that it can give the name out again.
//!
//! The data plane says it, and not the control thread, since it is the one that confirms leaders and coordinates groups.
//! All deciders act on an image in one step, so the first speaks for them.

use shoal_metadata::{DeletionReport, Request};

use crate::context::{Asked, Context};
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

    /// To be called once an image has been acted on.
    pub fn note_image(&mut self, cx: &Context) {
        self.has_news = self.owed.is_some() || cx.image.deleted_names().holds().next().is_some();
    }

    pub fn report(&mut self, cx: &Context, outputs: &mut Vec<Output>) {
        if std::mem::take(&mut self.has_news) {
            let owed = DeletionReport::owed_by(cx.me.id, &cx.image);
            if owed != self.owed {
                (self.owed, self.asked) = (owed, Asked::default());
            }
        }
        if let Some(owed) = &self.owed
            && self.asked.again(cx)
        {
            outputs.push(Output::Ask(Request::ReportDeletions(owed.clone())));
        }
    }
}
