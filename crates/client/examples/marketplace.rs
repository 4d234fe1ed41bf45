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
        // The seller's wallet may be in a match: the ledger holds its credit until that ends.
        client.wait_until_writable([item, buyer]).await?;
        let sale = Transaction::new().expect_value(item, seller).put(item, buyer);
        match client.write(sale.credit(buyer, seller, price)).await {
            Ok(_) => return Ok(true),
            Err(Error::Refused(Refusal::OperationFailed { operation_index: 0, .. })) => {
                return Ok(false);
            }
            Err(Error::Refused(Refusal::Delegated { .. })) => {}
            Err(error) => return Err(error),
        }
    }
}
