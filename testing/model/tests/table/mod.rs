//! Turns each row of a table into a test. Run with `--nocapture` to see the counts and the counter-examples.

/// Rows of `name: model;`, where every promise must hold in every state.
macro_rules! holds {
    ($($(#[$attribute:meta])* $name:ident: $model:expr;)*) => {$(
        #[test]
        $(#[$attribute])*
        fn $name() {
            let verdict = $model.check(4);
            assert!(verdict.broken.is_none(), "{verdict}");
            println!("{}: {verdict}", stringify!($name));
        }
    )*};
}

/// Rows of `name: Rule, model;`, where some promise must break once the rule is switched off.
macro_rules! needs {
    ($($(#[$attribute:meta])* $name:ident: $rule:ident, $model:expr;)*) => {$(
        #[test]
        $(#[$attribute])*
        fn $name() {
            let mut model = $model;
            model.without = Some(Rule::$rule);
            let verdict = model.check(1);
            assert!(verdict.broken.is_some(), "{verdict}");
            println!("without {}: {verdict}", stringify!($rule));
        }
    )*};
}

pub(crate) use {holds, needs};
