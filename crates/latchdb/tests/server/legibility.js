// Evaluates to the texts on the page that are clipped, or whose WCAG contrast is below 4.5:1.
(() => {
  const canvas = new OffscreenCanvas(1, 1).getContext("2d", { willReadFrequently: true });
  const paintLayer = (color, opacity = 1) => {
    Object.assign(canvas, { fillStyle: color, globalAlpha: opacity }).fillRect(0, 0, 1, 1);
  };
  const readLuminance = () => {
    const linearize = (value) => (value <= 10 ? value / 255 / 12.92 : ((value / 255 + 0.055) / 1.055) ** 2.4);
    const [red, green, blue] = Array.from(canvas.getImageData(0, 0, 1, 1).data, linearize);
    return 0.2126 * red + 0.7152 * green + 0.0722 * blue + 0.05;
  };
  const hasText = (element) => [...element.childNodes].some((node) => node instanceof Text && node.data.trim());
  const elements = [...document.body.querySelectorAll("*")].filter((element) => element.checkVisibility());
  const clipped = [document.documentElement, ...elements]
    .filter((element) => !element.matches("input, svg, svg *"))
    .filter((element) => element.scrollWidth > element.clientWidth);
  const faint = elements.filter(hasText).filter((element) => {
    const styles = [];
    for (let ancestor = element; ancestor; ancestor = ancestor.parentElement) styles.unshift(getComputedStyle(ancestor));
    styles.forEach((style) => paintLayer(style.backgroundColor));
    const background = readLuminance();
    const opacity = styles.reduce((product, style) => product * style.opacity, 1);
    paintLayer(styles.at(-1).color, opacity);
    const ratio = readLuminance() / background;
    return Math.max(ratio, 1 / ratio) < 4.5;
  });
  const describeElement = (element) => `${element.tagName} ${element.innerText.slice(0, 40)}`;
  return { clipped: clipped.map(describeElement), faint: faint.map(describeElement) };
})();
