/** What both pages do with elements. */

export const findElement = (id: string): HTMLElement => document.getElementById(id) as HTMLElement;

export function setText(id: string, text: string): void {
  const element = findElement(id);
  if (element.textContent !== text) element.textContent = text;
}
