//! Clients write their patterns for RE2/J, which Kafka uses. This rewrites what our parser would refuse, or read otherwise.

use std::fmt::Write;

/// What is malformed is left for the parser to refuse.
pub fn translate(mut rest: &str) -> String {
    let mut out = String::new();
    while let Some(next) = take(&mut rest) {
        match next {
            '\\' if rest.starts_with('Q') => {
                let quoted;
                (quoted, rest) = rest[1..].split_once(r"\E").unwrap_or((&rest[1..], ""));
                quoted.chars().for_each(|it| literal(it, &mut out));
            }
            '\\' => escape(&mut rest, &mut out),
            '[' => class(&mut rest, &mut out),
            '{' if !is_repetition(rest) => literal(next, &mut out),
            _ => out.push(next),
        }
    }
    out
}

/// After its bracket. Ours could be nested and combined, so all that is no range becomes a literal.
fn class(rest: &mut &str, out: &mut String) {
    out.push('[');
    if rest.starts_with('^') {
        out.extend(take(rest));
    }
    let mut is_first = true;
    while !rest.is_empty() && (is_first || !rest.starts_with(']')) {
        is_first = false;
        let named = rest.strip_prefix("[:").and_then(|it| it.find(":]")).map(|length| length + 4);
        let perl = rest.strip_prefix('\\').filter(|it| it.starts_with(['d', 'D', 's', 'S', 'w', 'W']));
        if let Some(length) = named.or(perl.map(|_| 2)) {
            out.push_str(&rest[..length]);
            *rest = &rest[length..];
            continue;
        }
        member(rest, out);
        if rest.starts_with('-') && !rest.starts_with("-]") {
            out.extend(take(rest));
            member(rest, out);
        }
    }
    out.extend(take(rest));
}

fn member(rest: &mut &str, out: &mut String) {
    match take(rest) {
        Some('\\') => escape(rest, out),
        Some(next) => literal(next, out),
        None => {}
    }
}

/// After its backslash.
fn escape(rest: &mut &str, out: &mut String) {
    let digits = rest.bytes().take(3).take_while(|it| (b'0'..=b'7').contains(it)).count();
    let length = match rest.chars().next() {
        // One digit alone would refer to a group.
        Some(first) if first == '0' || digits > 1 => {
            let code = rest.bytes().take(digits).fold(0, |code, digit| 8 * code + u32::from(digit - b'0'));
            literal(char::from_u32(code).expect("it is under 512"), out);
            *rest = &rest[digits..];
            return;
        }
        Some(first) if !first.is_ascii_alphanumeric() => {
            literal(first, out);
            *rest = &rest[first.len_utf8()..];
            return;
        }
        Some('x') if rest.starts_with("x{") => rest.find('}').map_or(1, |at| at + 1),
        Some('x') if rest.is_char_boundary(3) => 3,
        Some(_) => 1,
        None => 0,
    };
    out.extend([r"\", &rest[..length]]);
    *rest = &rest[length..];
}

/// After a brace. Any other brace is a literal.
fn is_repetition(rest: &str) -> bool {
    let Some((bounds, _)) = rest.split_once('}') else { return false };
    let (least, most) = bounds.split_once(',').unwrap_or((bounds, ""));
    !least.is_empty() && least.chars().chain(most.chars()).all(|it| it.is_ascii_digit())
}

/// No topic's name has a character beyond ASCII, so one such is as good as another.
fn literal(character: char, out: &mut String) {
    _ = write!(out, r"\x{:02x}", u32::from(character).min(0xff));
}

fn take(rest: &mut &str) -> Option<char> {
    let first = rest.chars().next()?;
    *rest = &rest[first.len_utf8()..];
    Some(first)
}
