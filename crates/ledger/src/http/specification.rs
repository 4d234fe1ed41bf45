//! The parts of the OpenAPI specification that no single handler declares.

use leasehold_api::{ErrorResponse, WatchEvent};
use utoipa::OpenApi;
use utoipa::openapi::{self, Content, Ref, ResponseBuilder};

/// Reads are public. A write is a signed transaction. Bytes are in base64.
#[derive(OpenApi)]
#[openapi(info(title = "Leasehold ledger API"), components(schemas(ErrorResponse, WatchEvent)))]
struct Specification;

const ERROR_STATUSES: [(&str, &str); 9] = [
    ("400", "`malformed` or `invalid`"),
    ("403", "`unauthorized`"),
    ("404", "`not_found`"),
    ("409", "The ledger's state refuses the request, as in `delegated` or `height_not_reached`"),
    ("410", "`gap`: the position is no longer retained"),
    ("413", "`too_large`"),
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
        for (status, description) in ERROR_STATUSES {
            let content = Content::new(Some(Ref::from_schema_name("ErrorResponse")));
            let response = ResponseBuilder::new()
                .description(description)
                .content("application/json", content);
            operation.responses.responses.insert(status.to_owned(), response.into());
        }
    }
    specification.to_json().expect("a specification has string keys")
}
