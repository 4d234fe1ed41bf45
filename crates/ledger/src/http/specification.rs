//! The parts of the OpenAPI specification that no single handler declares.

use leasehold_api::{ChangeEvent, ErrorResponse, WatchEvent};
use serde_json::Value;
use utoipa::OpenApi;
use utoipa::openapi::{self, Content, Ref, ResponseBuilder};

use super::chain_guard;

const DESCRIPTION: &str = "Reads are public, except those of private records, which need the header \
    `Authorization: Bearer TOKEN`. A write is a signed transaction. Bytes are in base64.\n\n\
    `/v1/socket` is a WebSocket, which OpenAPI cannot describe. It carries the binary protocol of \
    the SDKs.";

#[derive(OpenApi)]
#[openapi(info(title = "Leasehold ledger API", description = DESCRIPTION), components(schemas(ChangeEvent, ErrorResponse, WatchEvent)))]
struct Specification;

const ERROR_STATUSES: [(&str, &str); 7] = [
    ("400", "`malformed`, `invalid` or `too_large`"),
    ("403", "`unauthorized`"),
    ("404", "`not_found`"),
    ("409", "The ledger's state refuses the request, as in `delegated` or `gap`"),
    ("429", "`overloaded`, with a `Retry-After` header"),
    ("503", "`unavailable`: try another node"),
    ("504", "`outcome_unknown`: the transaction may still take effect"),
];

pub(super) fn create_specification() -> openapi::OpenApi {
    Specification::openapi()
}

/// Adds the errors, which every operation reports in the same form, and returns the JSON.
pub(super) fn encode_specification(mut specification: openapi::OpenApi) -> String {
    let paths = specification.paths.paths.values_mut();
    for operation in paths.flat_map(|path| path.get.iter_mut().chain(&mut path.post)) {
        operation.parameters.get_or_insert_default().push(chain_guard::describe_parameter().into());
        for (status, description) in ERROR_STATUSES {
            let content = Content::new(Some(Ref::from_schema_name("ErrorResponse")));
            let response = ResponseBuilder::new()
                .description(description)
                .content("application/json", content);
            operation.responses.responses.insert(status.to_owned(), response.into());
        }
    }
    let mut json = serde_json::to_value(specification).expect("a specification has string keys");
    add_integer_bounds(&mut json);
    json.to_string()
}

/// utoipa writes the format `u-int64` for `uint64`, and few clients know the range of either.
fn add_integer_bounds(json: &mut Value) {
    match json {
        Value::Array(elements) => elements.iter_mut().for_each(add_integer_bounds),
        Value::Object(fields) => {
            let format = fields.get("format").and_then(Value::as_str);
            if let Some(Ok(bits)) =
                format.and_then(|name| name.strip_prefix("u-int")).map(str::parse::<u32>)
            {
                fields.insert("format".to_owned(), format!("uint{bits}").into());
                fields.entry("maximum").or_insert((u64::MAX >> (u64::BITS - bits)).into());
            }
            fields.values_mut().for_each(add_integer_bounds);
        }
        _ => {}
    }
}
