//! Checks Azure's answer to a batch of deletions before `object_store` reads it. That library panics on a part whose number
//! it did not send, and takes a deletion without a part for done.

use std::io;

use object_store::client::{HttpError, HttpErrorKind, HttpRequest, HttpResponse};

/// How many deletions the request holds, if it is such a batch.
pub fn deletions_in(request: &HttpRequest) -> Option<usize> {
    let is_batch = request.uri().query()?.split('&').any(|pair| pair == "comp=batch");
    request.body().as_bytes().filter(|_| is_batch).map(|body| part_numbers(body).len())
}

/// Passes the answer on only if it has exactly one part for each deletion.
pub async fn checked(response: HttpResponse, deletions: usize) -> Result<HttpResponse, HttpError> {
    let (head, body) = response.into_parts();
    let body = body.bytes().await?;
    let mut numbers = part_numbers(&body);
    numbers.sort_unstable();
    if !numbers.into_iter().eq((0..deletions).map(Some)) {
        let status =
            String::from_utf8_lossy(&body).lines().find(|it| it.starts_with("HTTP/")).map(str::to_owned);
        let why = format!(
            "the answer to a batch of {deletions} deletions does not answer each once ({})",
            status.as_deref().unwrap_or("it has no part")
        );
        return Err(HttpError::new(HttpErrorKind::Decode, io::Error::other(why)));
    }
    Ok(HttpResponse::from_parts(head, body.into()))
}

/// The value of each `Content-ID` header, or `None` for one that is no number.
fn part_numbers(body: &[u8]) -> Vec<Option<usize>> {
    let text = String::from_utf8_lossy(body).to_ascii_lowercase();
    let values = text.split("content-id:").skip(1).filter_map(|rest| rest.lines().next());
    values.map(|value| value.trim().parse().ok()).collect()
}
