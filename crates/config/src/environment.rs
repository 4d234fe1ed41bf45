//! Environment variables in settings, so that any number of containers can share one file.

use crate::InvalidKey;

/// Replaces each `${A}` in `text` with that variable, and each `${A|B}` with the first of them
/// that is not empty.
pub fn expand_variables(key: &str, text: &mut String) -> Result<(), InvalidKey> {
    *text = replace_variables(text, |name| std::env::var(name).ok())
        .map_err(|message| InvalidKey::new(key, message))?;
    Ok(())
}

fn replace_variables(
    mut text: &str,
    read_variable: impl Fn(&str) -> Option<String>,
) -> Result<String, String> {
    let mut result = String::new();
    while let Some((before, rest)) = text.split_once("${") {
        let (names, after) = rest.split_once('}').ok_or("a `${` lacks its `}`")?;
        let value = (names.split('|').filter_map(&read_variable).find(|value| !value.is_empty()))
            .ok_or_else(|| format!("the environment variable {names} is unset or empty"))?;
        result.extend([before, &value]);
        text = after;
    }
    Ok(result + text)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn takes_the_first_variable_with_a_value_and_refuses_to_omit_one() {
        let variables = [("POD", "game-3"), ("EMPTY", ""), ("NESTED", "${POD}")];
        let expand = |text| {
            replace_variables(text, |name| {
                Some(variables.iter().find(|variable| variable.0 == name)?.1.to_owned())
            })
        };
        assert_eq!(expand("${POD}.pool:${UNSET|EMPTY|POD}").unwrap(), "game-3.pool:game-3");
        assert_eq!(expand("$POD {name} ${NESTED}").unwrap(), "$POD {name} ${POD}");
        assert!(expand("${UNSET|EMPTY}").unwrap_err().contains("UNSET|EMPTY is unset or empty"));
        assert!(expand("${POD").unwrap_err().contains("lacks"));
    }
}
