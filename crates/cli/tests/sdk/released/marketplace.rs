//! Sells an item, also one that is in play. An item's record holds the key of its owner's wallet.

use leasehold_client::protocol::Error as Refusal;
use leasehold_client::{Client, Error, Result, Transaction};

#[tokio::main]
async fn main() -> Result<()> {
    let profile = std::env::var("LEASEHOLD_PROFILE").expect("LEASEHOLD_PROFILE names a profile");
    let client = Client::from_file(profile)?;
    client.write(Transaction::new().put("item/sword", "wallet/ann").add("wallet/bob", 30)).await?;
    println!("sold: {}", sell_item(&client, "item/sword", "wallet/ann", "wallet/bob", 30).await?);
    Ok(())
}

/// Returns false if `seller` no longer owns the item, for example after losing it in a match.
pub async fn sell_item(
    client: &Client,
    item: &str,
    seller: &str,
    buyer: &str,
    price: u64,
) -> Result<bool> {
    loop {
        let records = client.wait_until_writable([item, seller, buyer]).await?;
        if records.get_value(item) != Some(seller.as_bytes()) {
            return Ok(false);
        }
        let sale = Transaction::new().expect_unchanged(&records);
        match client.write(sale.put(item, buyer).transfer(buyer, seller, price)).await {
            Ok(_) => return Ok(true),
            // A match or another sale came first. The guards are the first three operations.
            Err(Error::Refused(Refusal::Delegated { .. })) => {}
            Err(Error::Refused(Refusal::OperationFailed { operation_index: 0..3, .. })) => {}
            Err(error) => return Err(error),
        }
    }
}
