//! Pays each finished match's pool to the record that its result names, exactly once, however
//! often the service crashes and however many copies of it run.

use leasehold_client::protocol::{Error as Refusal, Outcome};
use leasehold_client::{Client, Error, Result, Transaction};

const CURSOR: &str = "payout/cursor";

#[tokio::main]
async fn main() -> Result<()> {
    let profile = std::env::var("LEASEHOLD_PROFILE").expect("LEASEHOLD_PROFILE names a profile");
    let client = Client::from_file(profile)?;
    loop {
        pay_next_match(&client).await?;
    }
}

pub async fn pay_next_match(client: &Client) -> Result<()> {
    let owner = client.get_own_principal().await?.id;
    let stored = client.read([CURSOR]).await?;
    let cursor = stored.get_integer(CURSOR).unwrap_or(0);
    let entry = client.follow_outcomes(Some(owner), cursor).next_outcome().await?;

    // The cursor advances with the payment, under a guard, so a repeat is refused as a whole.
    let mut payment = Transaction::new().expect_unchanged(&stored);
    payment = payment.put(CURSOR, entry.cursor.to_le_bytes());
    if let Outcome::Finished { result } = &entry.outcome
        && !result.is_empty()
    {
        let pool = format!("{}/pool", entry.name);
        let amount = client.read([&pool]).await?.get_integer(&pool).unwrap_or(0);
        payment = payment.transfer(&pool, String::from_utf8_lossy(result), amount);
    }
    match client.write(payment).await {
        Ok(_) => println!("settled {}", entry.name),
        Err(Error::Refused(Refusal::OperationFailed { operation_index: 0, .. })) => {}
        Err(error) => return Err(error),
    }
    Ok(())
}
