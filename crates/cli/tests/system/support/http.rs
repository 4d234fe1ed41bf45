//! A blocking client of the HTTP API.

use std::io::{BufRead, BufReader};
use std::ops::RangeInclusive;

use anyhow::{Result, bail, ensure};
use leasehold_api::{Base64, Block};
use leasehold_cluster::NodeId;
use leasehold_protocol::{Access, Height, Token, format_token};
use serde_json::{Value, json};
use ureq::http::Response;
use ureq::{Agent, Body};

use super::{System, TIMEOUT};

pub struct Http {
    pub agent: Agent,
    pub base_url: String,
}

impl System {
    pub fn create_http(&self, node: NodeId) -> Http {
        Http::new(&self.get_node(node).http)
    }

    /// Reads as an administrator, because only one gets the encodings of checkpoint models.
    pub fn fetch_blocks(&self, heights: RangeInclusive<Height>) -> Result<Vec<Block>> {
        let http = self.create_http(self.find_leader(TIMEOUT)?);
        let profile = self.get_principal_profile("admin")?;
        let key = profile.load_key()?.expect("the administrator has a key");
        let token = Token {
            chain_id: profile.chain_id,
            signer: key.get_public_key(),
            valid_until_height: Height(u64::MAX),
            access: Access::Reader,
        };
        let authorization = format!("Bearer {}", format_token(&token.sign(&key)));
        let fetch = |height| {
            let request = http.agent.get(format!("{}/v1/blocks/{height}", http.base_url));
            let (status, body) =
                read_json(request.header("Authorization", &authorization).call()?)?;
            ensure!(status == 200, "block {height} returned {status}: {body}");
            Ok(serde_json::from_value(body)?)
        };
        heights.start().iterate_through(*heights.end()).map(fetch).collect()
    }
}

impl Http {
    pub fn new(base_url: &str) -> Self {
        let config = Agent::config_builder().http_status_as_error(false).proxy(None);
        Self {
            agent: config.timeout_global(Some(TIMEOUT)).build().into(),
            base_url: base_url.into(),
        }
    }

    pub fn send_get(&self, path: &str) -> Result<Response<Body>> {
        Ok(self.agent.get(format!("{}{path}", self.base_url)).call()?)
    }

    pub fn send_post(&self, path: &str, body: &Value) -> Result<Response<Body>> {
        let request = self.agent.post(format!("{}{path}", self.base_url));
        Ok(request.content_type("application/json").send(body.to_string())?)
    }

    pub fn submit_transaction(&self, encoding: &[u8]) -> Result<Response<Body>> {
        self.send_post("/v1/transactions", &json!({ "raw": Base64::from(encoding) }))
    }

    pub fn get_json(&self, path: &str) -> Result<Value> {
        match read_json(self.send_get(path)?)? {
            (200, body) => Ok(body),
            (status, body) => bail!("{path} returned {status}: {body}"),
        }
    }

    /// Returns the value of the sample whose name and labels are `series`.
    pub fn get_metric(&self, series: &str) -> Result<f64> {
        let text = self.send_get("/metrics")?.into_body().read_to_string()?;
        match text.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' ')) {
            Some(value) => Ok(value.parse()?),
            None => bail!("the metrics lack {series}:\n{text}"),
        }
    }

    /// Returns the name, ID and data of each event that has data.
    pub fn open_events(
        &self,
        path: &str,
        last_event_id: Option<u64>,
    ) -> Result<impl Iterator<Item = (String, u64, Value)> + use<>> {
        let mut request = self.agent.get(format!("{}{path}", self.base_url));
        if let Some(id) = last_event_id {
            request = request.header("Last-Event-ID", id);
        }
        let response = request.call()?;
        assert_eq!(response.headers()["content-type"], "text/event-stream");
        let (mut name, mut id) = (String::new(), 0);
        let lines = BufReader::new(response.into_body().into_reader()).lines();
        Ok(lines.map(Result::unwrap).filter_map(move |line| {
            match line.split_once(": ")? {
                ("event", value) => name = value.to_owned(),
                ("id", value) => id = value.parse().unwrap(),
                ("data", value) => {
                    return Some((name.clone(), id, serde_json::from_str(value).unwrap()));
                }
                _ => panic!("unknown field in {line:?}"),
            }
            None
        }))
    }
}

pub fn read_json(response: Response<Body>) -> Result<(u16, Value)> {
    assert_eq!(response.headers()["content-type"], "application/json");
    let status = response.status().as_u16();
    Ok((status, serde_json::from_reader(BufReader::new(response.into_body().into_reader()))?))
}

/// Requires an error with this status and code, whose message contains `cause`.
#[track_caller]
pub fn assert_refused(response: Result<Response<Body>>, status: u16, code: &str, cause: &str) {
    let (actual_status, body) = read_json(response.unwrap()).unwrap();
    assert_eq!((actual_status, body["error"]["code"].as_str()), (status, Some(code)), "{body}");
    assert!(body["error"]["message"].as_str().unwrap().contains(cause), "{body}");
}
